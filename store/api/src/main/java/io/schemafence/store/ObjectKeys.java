package io.schemafence.store;

import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.WriterId;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The key layout of a repository. Every key outside the catalog names its writer. */
public final class ObjectKeys {
    public static final String CATALOG_PREFIX = "catalog/";
    public static final String POINTS_PREFIX = CATALOG_PREFIX + "points/";
    public static final String HEARTBEATS_PREFIX = CATALOG_PREFIX + "heartbeats/";
    public static final String NODES_PREFIX = "nodes/";
    public static final String BACKUPS_PREFIX = "backups/";

    private static final int MAX_KEY_LENGTH = 512;
    private static final Pattern KEY = Pattern.compile("[\\w-][\\w.-]*+(?:/[\\w-][\\w.-]*+)*+");
    private static final SecureRandom RANDOM = new SecureRandom();

    private ObjectKeys() {}

    /** Returns {@code nodes/HOST_ID/}, the only prefix under which the agent of that node writes. */
    public static String getNodePrefix(HostId hostId) {
        return NODES_PREFIX + hostId.value() + "/";
    }

    /** Returns {@code nodes/HOST_ID/WRITER_ID/}. */
    public static String getNodePrefix(HostId hostId, WriterId writerId) {
        return getNodePrefix(hostId) + writerId.value() + "/";
    }

    /** Returns {@code backups/WRITER_ID/}, under which managers write the root manifest and the schema. */
    public static String getBackupPrefix(WriterId writerId) {
        return BACKUPS_PREFIX + writerId.value() + "/";
    }

    /** Returns a key that was never used: {@code nodes/HOST_ID/WRITER_ID/KIND-RANDOM}. */
    public static String createNodeKey(HostId hostId, WriterId writerId, String kind) {
        return getNodePrefix(hostId, writerId) + kind + "-" + createToken();
    }

    /** Returns a key that was never used: {@code backups/WRITER_ID/KIND-RANDOM}. */
    public static String createBackupKey(WriterId writerId, String kind) {
        return getBackupPrefix(writerId) + kind + "-" + createToken();
    }

    /** Returns whether a key was created with this {@code kind}. */
    public static boolean hasKind(String key, String kind) {
        return key.startsWith(kind + "-", key.lastIndexOf('/') + 1);
    }

    /** Returns 96 random bits in hexadecimal. */
    public static String createToken() {
        byte[] bytes = new byte[12];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** Returns {@code key} if it has the syntax that {@link ObjectStore} requires, which excludes path traversal. */
    public static String checkKey(String key) {
        if (!isValidKey(key)) {
            throw new StoreException("Invalid object key: " + key);
        }
        return key;
    }

    /** Returns {@code prefix} if it is empty, or a valid key followed by a slash. */
    public static String checkPrefix(String prefix) {
        if (!prefix.isEmpty() && !(prefix.endsWith("/") && isValidKey(prefix.substring(0, prefix.length() - 1)))) {
            throw new StoreException("A prefix must be a valid key followed by a slash, but is " + prefix);
        }
        return prefix;
    }

    /** Returns whether {@code key} has the syntax that {@link ObjectStore} requires. */
    public static boolean isValidKey(String key) {
        return key.length() <= MAX_KEY_LENGTH && KEY.matcher(key).matches();
    }
}
