package io.schemafence.agent.reuse;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Local files that start with a checksum of their content. They are not synced. */
public final class ChecksummedFiles {
    private ChecksummedFiles() {}

    /** Creates the directory of {@code file}, for its owner only, if it is absent. */
    public static void writeFile(Path file, byte[] content) throws IOException {
        Path directory = file.resolveSibling("");
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write(computeChecksum(content));
            output.write(content);
        }
    }

    /** Throws if {@code file} is absent, truncated or corrupt. */
    public static byte[] readFile(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] checksum = input.readNBytes(Long.BYTES);
            byte[] content = input.readAllBytes();
            if (!Arrays.equals(checksum, computeChecksum(content))) {
                throw new IOException("The checksum of " + file + " does not match its content");
            }
            return content;
        }
    }

    private static byte[] computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return Longs.toByteArray((content.length + 1L) << Integer.SIZE | checksum.getValue());
    }
}
