package io.schemafence.agent.restore.peer;

/** Bytes of a fragment file on a reader. */
public record FragmentRange(Peer reader, long fileId, long offset, int length) {}
