package io.schemafence.testkit.density;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

/**
 * The size of a generated repository.
 *
 * @param fileCount the files of one node in one backup
 * @param packCount the packs of one node in one backup, of 16 MiB each
 */
public record RepositoryShape(int nodeCount, int backupCount, int fileCount, int packCount) {
    public static final RepositoryShape SMALLEST =
            new RepositoryShape(1, 10, 1_000, NodeManifestGenerator.LIVE_UPLOAD_COUNT);

    public RepositoryShape {
        checkInput(nodeCount > 0, "--nodes must be positive, but is %s", nodeCount);
        checkInput(backupCount >= 10, "--backups must be at least 10, but is %s", backupCount);
        checkInput(fileCount >= 1_000, "--files must be at least 1000, but is %s", fileCount);
        checkInput(
                packCount >= NodeManifestGenerator.LIVE_UPLOAD_COUNT,
                "--packs must be at least %s, but is %s",
                NodeManifestGenerator.LIVE_UPLOAD_COUNT,
                packCount);
    }
}
