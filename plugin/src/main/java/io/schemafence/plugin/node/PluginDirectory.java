package io.schemafence.plugin.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.utils.FBUtilities;

/** The plugin's files, in the node's first data directory under a name that no keyspace can have. */
public final class PluginDirectory {
    private static final int FINGERPRINT_BYTES = 16;
    private static final String FINGERPRINT_FILE = "node-fingerprint";

    private final Path path;

    private PluginDirectory(Path path) {
        this.path = path;
    }

    public static PluginDirectory open() throws IOException {
        return new PluginDirectory(Files.createDirectories(
                getDataDirectories().get(0).resolve("schemafence-plugin"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"))));
    }

    public Path getPath() {
        return path;
    }

    public static List<Path> getDataDirectories() {
        return Arrays.stream(DatabaseDescriptor.getNonLocalSystemKeyspacesDataFileLocations())
                .map(location -> Path.of(location).toAbsolutePath())
                .toList();
    }

    /** Returns an empty directory for temporary files, having deleted what an earlier plugin instance left there. */
    public Path resetSpoolDirectory(String instanceId) throws IOException {
        Path spoolDirectory = path.resolve("spool");
        if (Files.exists(spoolDirectory)) {
            MoreFiles.deleteRecursively(spoolDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return Files.createDirectories(spoolDirectory.resolve(instanceId));
    }

    /** Only logs a failure, since the next plugin instance deletes the file. */
    public static void deleteTemporaryFile(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot delete " + file, e);
        }
    }

    /** See {@link MachineId#computeId}. The fingerprint must have been loaded. */
    public String computeMachineId() throws IOException {
        return MachineId.computeId(path.resolve(FINGERPRINT_FILE), FBUtilities.getJustLocalAddress());
    }

    /** Returns the random identity of the node's disk, which is created on first use. */
    public ByteString loadFingerprint() throws IOException {
        Path file = path.resolve(FINGERPRINT_FILE);
        if (!Files.exists(file) || Files.size(file) != FINGERPRINT_BYTES) {
            byte[] fingerprint = new byte[FINGERPRINT_BYTES];
            new SecureRandom().nextBytes(fingerprint);
            Files.write(
                    file,
                    fingerprint,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            try (FileChannel directory = FileChannel.open(path)) {
                directory.force(true);
            }
        }
        return ByteString.copyFrom(Files.readAllBytes(file));
    }
}
