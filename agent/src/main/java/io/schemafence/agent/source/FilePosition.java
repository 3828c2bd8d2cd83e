package io.schemafence.agent.source;

/** An offset in one version of a file. */
public record FilePosition(Fingerprint file, long offset) {}
