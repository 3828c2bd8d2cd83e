package io.schemafence.repository.catalog;

/** Validates and applies the records about missing or corrupt objects. */
final class DamageRules {
    private DamageRules() {}

    static void validateDamage(CatalogState state, DamageEvents.DamageFound event) {
        state.getBackup(event.id()).requireResult();
    }

    static void applyDamage(Transition next, DamageEvents.DamageFound event) {
        BackupEntry backup = next.before.getBackup(event.id());
        Damage known = backup.damage();
        next.backups.put(backup.id(), backup.withDamage(known == null ? event.damage() : known.merge(event.damage())));
        event.damage().keys().forEach(key -> next.damagedKeys.put(key, next.header.position()));
    }

    static void validateClearing(CatalogState state, DamageEvents.DamageCleared event) {
        state.getBackup(event.id());
    }

    static void applyClearing(Transition next, DamageEvents.DamageCleared event) {
        next.backups.put(event.id(), next.before.getBackup(event.id()).withDamage(null));
    }
}
