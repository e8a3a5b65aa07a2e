package io.pinlog.worker.ownership;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.SlotRange;

/** The result of a handoff of one application in one whole partition to this worker. */
public record OwnedApplication(int groupId, SlotRange slots, long epoch, Deployment deployment) {}
