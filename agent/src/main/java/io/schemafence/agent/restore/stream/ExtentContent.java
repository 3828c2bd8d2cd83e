package io.schemafence.agent.restore.stream;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The verified bytes of one extent. */
interface ExtentContent {
    ByteBuffer readBytes(int offset, int length) throws IOException;

    /** Frees the memory or disk space. Called once. */
    void discardBytes();
}
