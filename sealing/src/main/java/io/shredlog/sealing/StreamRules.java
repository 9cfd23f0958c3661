package io.shredlog.sealing;

/**
 * All that planning needs to know of a stream.
 *
 * @param quarantineKey from {@link PersonHasher#quarantine}; looked up only if an event needs it
 */
public record StreamRules(Policy policy, PersonHasher hasher, KeyId quarantineKey) {}
