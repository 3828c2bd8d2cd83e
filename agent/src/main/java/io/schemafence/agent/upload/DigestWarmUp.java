package io.schemafence.agent.upload;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;

/**
 * Makes the JVM compile SHA-256 before the first transfer. Only the C2 compiler uses the processor's SHA instructions,
 * and it selects methods by their number of calls, of which a transfer makes few for each byte (journal/upload-speed.md).
 */
public final class DigestWarmUp {
    private static final int CALL_COUNT = 100_000;

    private DigestWarmUp() {}

    public static void startInBackground() {
        Thread thread = new Thread(DigestWarmUp::hashSmallBlocks, "digest-warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    private static void hashSmallBlocks() {
        byte[] block = new byte[256];
        Hasher hasher = Hashing.sha256().newHasher();
        for (int call = 1; call <= CALL_COUNT; call++) {
            // The lengths vary so that every branch is compiled. An uncompiled branch would discard the compiled code.
            hasher.putBytes(block, 0, call % (block.length + 1));
            if (call % 100 == 0) {
                var unused = hasher.hash();
                hasher = Hashing.sha256().newHasher();
            }
        }
    }
}
