package io.schemafence.store;

/** The store answered, and the object does not exist, or exists only in an archive storage class. */
public final class ObjectNotFoundException extends StoreException {
    private static final long serialVersionUID = 1L;

    private final String key;

    public ObjectNotFoundException(String key) {
        this(key, "does not exist");
    }

    private ObjectNotFoundException(String key, String reason) {
        super(StoreErrorKind.NOT_FOUND, "Object " + key + " " + reason);
        this.key = key;
    }

    public static ObjectNotFoundException forArchivedObject(String key) {
        return new ObjectNotFoundException(
                key, "is in an archive storage class; restore it in the bucket, and remove the rule that archived it");
    }

    public String getKey() {
        return key;
    }
}
