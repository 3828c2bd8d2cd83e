package io.schemafence.repository.encryption;

import java.nio.file.Path;

/** Provides the cipher for the current contents of a key file, so that a rotation needs no restart. Thread-safe. */
final class KeyFile {
    private record Version(String text, SegmentCipher cipher) {}

    private final Path path;
    private volatile Version version;

    KeyFile(Path path) {
        this.path = path;
        version = parseVersion(path, Keysets.readText(path));
    }

    /** Reads the file, which costs far less than the store request that follows, and parses it if it has changed. */
    SegmentCipher getCipher() {
        String text = Keysets.readText(path);
        Version current = version;
        if (!current.text().equals(text)) {
            current = parseVersion(path, text);
            version = current;
        }
        return current.cipher();
    }

    private static Version parseVersion(Path path, String text) {
        return new Version(text, new SegmentCipher(path, Keysets.parseKeyset(path, text)));
    }
}
