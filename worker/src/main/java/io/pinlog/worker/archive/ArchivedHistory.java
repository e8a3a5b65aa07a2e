package io.pinlog.worker.archive;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ArchivePart;
import io.pinlog.api.v1.ArchiveReference;
import io.pinlog.api.v1.ArchivedStream;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.FirstPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads and replays one archived history. Its tombstone's hash covers every byte. Blocks. */
public final class ArchivedHistory {
  private static final int DEFAULT_RECORD_COUNT = 1000;

  /** The records that replay under one step timeout. */
  private static final int REPLAY_BATCH_RECORD_COUNT = 16;

  private final Archive archive;
  private final String streamId;
  private final ArchivePart lastPart;

  public ArchivedHistory(Archive archive, String streamId, Tombstone tombstone) {
    this(archive, archive.readPart(streamId, tombstone.getArchiveHash()));
  }

  private ArchivedHistory(Archive archive, ArchivePart lastPart) {
    this.archive = archive;
    this.lastPart = lastPart;
    streamId = lastPart.getHead().getStreamId();
  }

  /** A tombstone has only a hash of the stream's ID, which the history then gives. */
  public static ArchivedHistory openByTombstone(Archive archive, ArchivedStream stream) {
    return new ArchivedHistory(
        archive,
        archive.readPartByIdHash(
            stream.getArchive().getStreamType(),
            stream.getKey().substring(Short.BYTES),
            stream.getTombstone().getArchiveHash()));
  }

  public String getStreamId() {
    return streamId;
  }

  public ArchivedReleases getReleases() {
    return new ArchivedReleases(archive, lastPart.getSegmentsList());
  }

  /** A page ends with its part. */
  public ReadStreamResponse readPage(ReadStreamRequest request) {
    long position = request.getFromPosition();
    ArchivePart part = readPartAt(position);
    List<ByteString> records =
        part.getRecordsList().stream()
            .skip(position - part.getFirstPosition())
            .limit(
                request.getMaxRecordCount() == 0
                    ? DEFAULT_RECORD_COUNT
                    : request.getMaxRecordCount())
            .toList();
    ReadStreamResponse.Builder page = ReadStreamResponse.newBuilder().setHead(lastPart.getHead());
    if (position + records.size() < lastPart.getHead().getNextPosition()) {
      page.setNext(position + records.size());
    }
    return (request.getSerialized()
            ? page.addAllSerializedRecords(records)
            : page.addAllRecords(FirstPage.parseRecords(records)))
        .build();
  }

  /** Replays each segment on its archived release, compares every digest, and returns the head. */
  public StreamHead replayHistory(WorkerContext context) {
    return replayHistory(context, _ -> lastPart.getHead());
  }

  /** Returns the workflow's last query result, which its archived release computes. */
  public GetWorkflowResponse queryWorkflow(WorkerContext context) {
    return GetWorkflowResponse.newBuilder()
        .setHead(lastPart.getHead())
        .setState(replayHistory(context, instance -> context.runLogic(instance::getStateJson)))
        .build();
  }

  /** {@code reader} gets the final state while its release is loaded. */
  private <T> T replayHistory(WorkerContext context, Function<WorkflowInstance, T> reader) {
    Map<ByteString, Release> releases = new HashMap<>();
    try {
      List<Release> segments = new ArrayList<>();
      for (ArchiveReference segment : lastPart.getSegmentsList()) {
        if (segment.getHash().isEmpty()) {
          throw new PinlogException(
              ErrorCode.UNKNOWN_VERSION,
              "Stream %s: no release implemented the logic version of position %d when it was archived"
                  .formatted(streamId, segment.getFirstPosition()));
        }
        segments.add(
            releases.computeIfAbsent(
                segment.getHash(), hash -> context.loadRelease(archive.readRelease(hash))));
      }
      Iterator<Release> nextSegment = segments.iterator();
      WorkflowInstance instance = WorkflowInstance.createEmpty(streamId);
      while (instance.getNextPosition() < lastPart.getHead().getNextPosition()) {
        List<StreamRecord> records =
            FirstPage.parseRecords(readPartAt(instance.getNextPosition()).getRecordsList());
        for (List<StreamRecord> batch : Lists.partition(records, REPLAY_BATCH_RECORD_COUNT)) {
          WorkflowInstance previous = instance;
          instance =
              context.runLogic(
                  () ->
                      previous.replayRecords(
                          batch,
                          pin ->
                              nextSegment
                                  .next()
                                  .getWorkflow(
                                      StreamIds.getType(streamId), pin.getLogicVersion())));
        }
      }
      return reader.apply(instance);
    } finally {
      releases.values().forEach(Release::close);
    }
  }

  private ArchivePart readPartAt(long position) {
    if (position >= lastPart.getFirstPosition()) {
      return lastPart;
    }
    return archive.readPart(
        streamId,
        lastPart.getEarlierPartsList().reversed().stream()
            .filter(part -> part.getFirstPosition() <= position)
            .findFirst()
            .orElseThrow()
            .getHash());
  }
}
