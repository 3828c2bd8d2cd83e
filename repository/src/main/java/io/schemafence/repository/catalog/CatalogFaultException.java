package io.schemafence.repository.catalog;

import io.schemafence.store.StoreException;

/** The stored catalog lacks records that it once had. Nothing is appended or deleted until they return or it is repaired. */
public final class CatalogFaultException extends StoreException {
    /** The reason code of the API, and the code of the status problem. */
    public static final String CODE = "catalog_damaged";

    private static final long serialVersionUID = 1L;

    CatalogFaultException(String fault) {
        super("The catalog was rolled back, forked or damaged: " + fault + ". Backups, expiry and cleanup have stopped."
                + " Put the newest copy of the repository back, or run `schemafence repository repair`");
    }

    private CatalogFaultException(CatalogFaultException original, String remedy) {
        super(original.getMessage() + ". " + remedy);
    }

    /** Returns this fault with a further sentence, for an operation that has its own {@code remedy}. */
    public CatalogFaultException addRemedy(String remedy) {
        return new CatalogFaultException(this, remedy);
    }
}
