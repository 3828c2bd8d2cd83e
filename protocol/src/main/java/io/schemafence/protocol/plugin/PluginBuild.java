package io.schemafence.protocol.plugin;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Identifies a build of the plugin, so that an agent notices when its node runs another one. */
public final class PluginBuild {
    private PluginBuild() {}

    /** Returns a hash of the content of the jars in {@code jarDirectory}. */
    public static String computeId(Path jarDirectory) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        try (Stream<Path> files = Files.list(jarDirectory)) {
            for (Path jar : files.filter(file -> file.toString().endsWith(".jar"))
                    .sorted()
                    .toList()) {
                hasher.putInt(Hashing.crc32().hashBytes(Files.readAllBytes(jar)).asInt());
            }
        }
        return hasher.hash().toString().substring(0, 16);
    }
}
