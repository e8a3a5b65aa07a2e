package io.pinlog.importer.verify;

import io.pinlog.api.v1.CheckMappingResponse;
import io.pinlog.api.v1.Failure;

/** A stream would park after its cutover. A deploy can repair that, so the import continues. */
public final class MappingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Failure failure;
  private final int bucket;
  private final long generation;

  MappingException(int bucket, CheckMappingResponse response) {
    super(response.getFailure().getMessage());
    this.failure = response.getFailure();
    this.bucket = bucket;
    this.generation = response.getGeneration();
  }

  public int getBucket() {
    return bucket;
  }

  /** Returns the deployment generation under which the stream failed. */
  public long getGeneration() {
    return generation;
  }

  public Failure getFailure() {
    return failure;
  }
}
