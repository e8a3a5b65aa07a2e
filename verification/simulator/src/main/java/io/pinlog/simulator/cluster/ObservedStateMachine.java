package io.pinlog.simulator.cluster;

import io.pinlog.api.v1.BuildInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import io.pinlog.core.replica.StateMachine;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.Scheduler;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a production state machine. Reports every applied entry, injects corruption, flushes at
 * random times, and splits exported chunks so that small states exercise the transfer window.
 */
final class ObservedStateMachine implements StateMachine<List<Response>> {
  static final String INJECTED_CORRUPTION = "injected checksum mismatch";

  private static final int FRAGMENT_BYTES = 2 << 10;

  /** While set, applying and exporting fail. An import clears it. */
  boolean corrupt;

  private final GroupStateMachine delegate;
  private final GroupHistory history;
  private final Scheduler scheduler;

  ObservedStateMachine(GroupStateMachine delegate, GroupHistory history, Scheduler scheduler) {
    this.delegate = delegate;
    this.history = history;
    this.scheduler = scheduler;
  }

  void setBuild(BuildInfo build) {
    delegate.setBuild(build);
  }

  Response executeQuery(Request query) {
    return delegate.executeQuery(query);
  }

  GroupStateMachine getDelegate() {
    return delegate;
  }

  @Override
  public List<Response> applyCommand(long index, byte[] command) {
    checkNextIndex(index);
    List<Response> responses = delegate.applyCommand(index, command);
    history.onCommandApplied(index, command, responses);
    history.checkWriteHash(
        index, delegate.getWriteHashes().findHash(index - 1, index).orElseThrow());
    history.checkFeatureLevel(index, delegate.getFeatureLevel());
    return responses;
  }

  @Override
  public void applyDescriptor(long index, byte[] descriptor) {
    checkNextIndex(index);
    delegate.applyDescriptor(index, descriptor);
    history.onDescriptorApplied(index, descriptor);
  }

  @Override
  public boolean canSplit(int childId) {
    checkIntact();
    return delegate.canSplit(childId);
  }

  @Override
  public void applySplit(long index, byte[] descriptor, int childId) {
    checkNextIndex(index);
    delegate.applySplit(index, descriptor, childId);
    history.onDescriptorApplied(index, descriptor);
  }

  @Override
  public void copyState(StateMachine<?> parent, long index, byte[] descriptor) {
    ObservedStateMachine source = (ObservedStateMachine) parent;
    source.checkNextIndex(index);
    delegate.copyState(source.delegate, index, descriptor);
  }

  @Override
  public void finishBatch() {
    delegate.finishBatch();
    if (scheduler.drawBoolean(0.05)) {
      delegate.requestFlush();
    }
  }

  @Override
  public long getAppliedIndex() {
    return delegate.getAppliedIndex();
  }

  @Override
  public byte[] getDescriptor() {
    return delegate.getDescriptor();
  }

  @Override
  public long getDurableIndex() {
    return delegate.getDurableIndex();
  }

  @Override
  public void requestFlush() {
    if (scheduler.drawBoolean(0.5)) {
      delegate.requestFlush();
    }
  }

  /** An empty fragment ends each of the delegate's chunks. */
  @Override
  public StateExport exportState() {
    StateExport export = delegate.exportState();
    Deque<byte[]> fragments = new ArrayDeque<>();
    return new StateExport() {
      @Override
      public void resumeFrom(byte[] resumePoint) {
        export.resumeFrom(resumePoint);
      }

      @Override
      public byte @Nullable [] readChunk() {
        checkIntact();
        byte[] chunk = fragments.isEmpty() ? export.readChunk() : null;
        if (chunk != null) {
          for (int offset = 0; offset < chunk.length; offset += FRAGMENT_BYTES) {
            fragments.add(
                Arrays.copyOfRange(chunk, offset, Math.min(chunk.length, offset + FRAGMENT_BYTES)));
          }
          fragments.add(new byte[0]);
        }
        return fragments.poll();
      }

      @Override
      public void close() {
        export.close();
      }
    };
  }

  @Override
  public StateImport importState(long index, byte[] descriptor) {
    return joinFragments(delegate.importState(index, descriptor), /* keepsState= */ false);
  }

  @Override
  public StateImport resumeImport(long index, byte[] descriptor, boolean stateIntact) {
    return joinFragments(delegate.resumeImport(index, descriptor, stateIntact), stateIntact);
  }

  private StateImport joinFragments(StateImport stateImport, boolean keepsState) {
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    return new StateImport() {
      @Override
      public byte @Nullable [] getResumePoint() {
        return stateImport.getResumePoint();
      }

      @Override
      public void writeChunk(byte[] fragment) {
        chunk.writeBytes(fragment);
        if (fragment.length == 0) {
          stateImport.writeChunk(chunk.toByteArray());
          chunk.reset();
        }
      }

      @Override
      public void commitImport() {
        stateImport.commitImport();
        corrupt &= keepsState;
      }

      @Override
      public void abortImport() {
        stateImport.abortImport();
      }
    };
  }

  @Override
  public void deleteState() {
    delegate.deleteState();
  }

  private void checkNextIndex(long index) {
    checkIntact();
    Invariant.LOG_AGREEMENT.checkCondition(
        index == getAppliedIndex() + 1,
        () -> "entry " + index + " follows entry " + getAppliedIndex());
  }

  private void checkIntact() {
    if (corrupt) {
      throw new CorruptDataException(INJECTED_CORRUPTION);
    }
  }
}
