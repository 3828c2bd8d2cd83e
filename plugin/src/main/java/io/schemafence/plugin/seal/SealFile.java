package io.schemafence.plugin.seal;

import com.google.protobuf.DiscardUnknownFieldsParser;
import io.schemafence.plugin.replica.LedgerFiles;
import io.schemafence.protocol.log.Seal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The file of a {@link Seal}. Its gzip encoding provides the checksum. */
final class SealFile {
    /** The bases of version 1, which schemafence 0.2.0 wrote, can differ from their tables. Refusing its seal discards them. */
    private static final int VERSION = 2;

    private final Path path;
    private final String machineId;

    SealFile(Path directory, String machineId) {
        this.path = directory.resolve("seal");
        this.machineId = machineId;
    }

    void writeSeal(Seal.Builder seal) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            seal.setVersion(VERSION).setMachineId(machineId).build().writeTo(output);
        }
        LedgerFiles.replaceFile(path, bytes.toByteArray());
    }

    /** Reads and deletes the file. Returns empty if it is absent, and throws if it is corrupt or not for this plugin. */
    Optional<Seal> consumeSeal() throws IOException {
        if (!Files.exists(path)) {
            return Optional.empty();
        }
        Seal seal;
        try (InputStream compressed = Files.newInputStream(path);
                InputStream input = new GZIPInputStream(compressed)) {
            // Descriptions of SSTables are compared as messages, and those of 0.3.0 have more fields.
            seal = DiscardUnknownFieldsParser.wrap(Seal.parser()).parseFrom(input);
        }
        Files.delete(path);
        if (seal.getVersion() != VERSION) {
            throw new IOException("The seal has version " + seal.getVersion() + ", expected " + VERSION);
        }
        if (!seal.getMachineId().equals(machineId)) {
            throw new IOException("The node's files are a copy: the seal has machine ID %s, expected %s"
                    .formatted(seal.getMachineId(), machineId));
        }
        return Optional.of(seal);
    }
}
