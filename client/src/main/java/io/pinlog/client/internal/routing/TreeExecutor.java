package io.pinlog.client.internal.routing;

import com.google.common.collect.Lists;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends a fan-out down a tree of nodes. The variants are divided into contiguous parts, and a
 * replica of each part's first target divides that part again. Every process therefore sends at
 * most {@link #DEGREE} requests, and routing replaces a relay that fails.
 *
 * @param sender executes one request, with {@code timeout}
 */
public record TreeExecutor(RequestExecutor sender, Duration timeout) implements RequestExecutor {
  static final int DEGREE = 16;

  @Override
  public CompletableFuture<Response> execute(Request request) {
    return sender.execute(request);
  }

  @Override
  public List<CompletableFuture<Response>> executeAll(FanOutRequest fanOut) {
    int variantCount = fanOut.getVariantsCount();
    if (variantCount <= DEGREE) {
      return RequestExecutor.super.executeAll(fanOut);
    }
    int partSize = Math.max(DEGREE, (variantCount + DEGREE - 1) / DEGREE);
    List<CompletableFuture<Response>> results = new ArrayList<>(variantCount);
    for (List<Request> variants : Lists.partition(fanOut.getVariantsList(), partSize)) {
      // The relay's timeout is shorter, so that one unavailable group does not fail its whole part.
      FanOutRequest.Builder part =
          fanOut.toBuilder()
              .clearVariants()
              .addAllVariants(variants)
              .setTimeoutMs(timeout.toMillis() * 7 / 8);
      CompletableFuture<Response> relayed =
          sender.execute(variants.get(0).toBuilder().setFanOut(part).build());
      IntStream.range(0, variants.size())
          .forEach(index -> results.add(relayed.thenApply(response -> getResult(response, index))));
    }
    return results;
  }

  private static Response getResult(Response relayed, int index) {
    Response response = relayed.getFanOut().getResponses(index);
    if (response.hasFailure()) {
      throw new PinlogException(response.getFailure());
    }
    return response;
  }
}
