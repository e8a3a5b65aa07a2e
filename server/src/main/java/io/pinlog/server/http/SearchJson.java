package io.pinlog.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.v1.IndexStatus;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import java.util.TreeMap;

/** The forms of searches and indexes that the HTTP API and the command line share. */
public final class SearchJson {
  private SearchJson() {}

  /** Returns a search with the filters, the cursor and the limit of {@code listing}. */
  public static SearchRequest.Builder createRequest(ListStreamsRequest listing, String expression) {
    return SearchRequest.newBuilder()
        .setStreamType(listing.getStreamType())
        .setWhere(expression)
        .addAllLogicVersions(listing.getLogicVersionsList())
        .addAllStatuses(listing.getStatusesList())
        .setParkedOnly(listing.getParkedOnly())
        .setFailingOnly(listing.getFailingOnly())
        .setStreamIdPrefix(listing.getStreamIdPrefix())
        .setCursor(listing.getCursor())
        .setMaxStreamCount(listing.getMaxStreamCount());
  }

  public static ObjectNode formatPage(SearchResponse page) {
    ObjectNode json = JsonText.MAPPER.createObjectNode();
    json.set("workflows", ApiJson.formatList(page.getHeadsList(), ApiJson::formatHead));
    json.put("cursor", page.getCursor().isEmpty() ? null : ApiJson.formatCursor(page.getCursor()));
    if (page.hasCount()) {
      json.put("count", page.getCount());
    }
    new TreeMap<>(page.getMissingCountsMap()).forEach(json.putObject("missingCounts")::put);
    ObjectNode watermark = json.putObject("watermark");
    new TreeMap<>(page.getWatermarkMap())
        .forEach((groupId, logIndex) -> watermark.put(groupId.toString(), logIndex));
    return json.put("lagMs", page.getLagMs())
        .put("refreshing", page.getRefreshing())
        .put("incomplete", page.getIncomplete());
  }

  public static ObjectNode formatIndex(IndexStatus status) {
    return ApiJson.formatMessage(status.getIndex())
        .setAll(ApiJson.formatMessage(status.toBuilder().clearIndex().build()));
  }
}
