package io.schemafence.repository.catalog;

/** The catalog's state does not allow a request. Nothing was written. */
public final class CatalogRefusalException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Refusal refusal;

    public CatalogRefusalException(Refusal refusal, String message) {
        super(message);
        this.refusal = refusal;
    }

    public Refusal getRefusal() {
        return refusal;
    }
}
