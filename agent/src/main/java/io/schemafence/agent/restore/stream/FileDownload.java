package io.schemafence.agent.restore.stream;

import java.nio.file.Path;

/** A stored file and the path to write it to. The caller chooses the path, and so must validate any name in it. */
public record FileDownload(SavedFile file, Path target) {}
