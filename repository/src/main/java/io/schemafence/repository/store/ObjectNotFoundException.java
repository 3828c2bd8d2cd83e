package io.schemafence.repository.store;

/** The store answered, and the object does not exist. */
public final class ObjectNotFoundException extends StoreException {
    private static final long serialVersionUID = 1L;

    private final String key;

    public ObjectNotFoundException(String key) {
        super(StoreErrorKind.NOT_FOUND, "Object " + key + " does not exist");
        this.key = key;
    }

    public String getKey() {
        return key;
    }
}
