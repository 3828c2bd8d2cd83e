package io.schemafence.repository.catalog;

/** Validates and applies the records about missing or corrupt objects. */
final class DamageRules {
    private DamageRules() {}

    static void validateDamage(CatalogState state, DamageEvents.DamageFound event) {
        event.backups().keySet().forEach(id -> state.getBackup(id).requireResult());
    }

    static void applyDamage(Transition next, DamageEvents.DamageFound event) {
        event.backups().forEach((id, damage) -> {
            BackupEntry backup = next.before.getBackup(id);
            next.backups.put(id, backup.withDamage(damage.merge(backup.damage())));
        });
        event.keys().forEach(key -> next.damagedKeys.put(key, next.header.position()));
    }

    static void validateClearing(CatalogState state, DamageEvents.DamageCleared event) {
        state.getBackup(event.id());
    }

    static void applyClearing(Transition next, DamageEvents.DamageCleared event) {
        next.backups.put(event.id(), next.before.getBackup(event.id()).withDamage(null));
    }
}
