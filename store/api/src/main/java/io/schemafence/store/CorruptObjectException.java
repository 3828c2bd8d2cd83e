package io.schemafence.store;

/** An object exists, but the bytes that were read are not those that were written. */
public final class CorruptObjectException extends StoreException {
    private static final long serialVersionUID = 1L;

    private final String key;

    public CorruptObjectException(String key, String reason) {
        super(StoreErrorKind.CORRUPT, "Object " + key + " is corrupt: " + reason);
        this.key = key;
    }

    public String getKey() {
        return key;
    }
}
