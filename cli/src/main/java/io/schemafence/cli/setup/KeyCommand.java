package io.schemafence.cli.setup;

import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.repository.encryption.Keysets;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Create and rotate the keys in repository.encryption_key_file.",
        subcommands = {KeyCommand.CreateKeyFile.class, KeyCommand.AddKey.class, KeyCommand.PromoteKey.class})
final class KeyCommand {
    static String describeKeyRisk(String keyFile) {
        return "Keep a copy of " + keyFile + " outside the cluster: no backup can be restored without it.";
    }

    record KeyChange(Path keyFile, long keyId) {}

    private abstract static class KeyFileCommand extends Subcommand {
        /** Returns the ID of the key that the change concerns. */
        abstract long changeKeyFile(Path keyFile);

        abstract String describeChange(long keyId);

        @Override
        public final Integer call() {
            Path keyFile = getConfiguration().getEncryptionKeyFile();
            long keyId = changeKeyFile(keyFile);
            getOutput()
                    .printResult(
                            new KeyChange(keyFile, keyId),
                            json -> describeChange(keyId) + "\n" + describeKeyRisk(keyFile.toString()));
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "create", description = "Create the key file of a new repository.")
    static final class CreateKeyFile extends KeyFileCommand {
        @Override
        long changeKeyFile(Path keyFile) {
            return Keysets.createKeyFile(keyFile);
        }

        @Override
        String describeChange(long keyId) {
            return "Created key " + keyId + ". Copy the file to every node and manager.";
        }
    }

    @Command(name = "add", description = "Start a rotation: add a key that does not encrypt yet.")
    static final class AddKey extends KeyFileCommand {
        @Override
        long changeKeyFile(Path keyFile) {
            return Keysets.addKey(keyFile);
        }

        @Override
        String describeChange(long keyId) {
            return "Added key " + keyId
                    + ". Copy the file to every node and manager, then run 'schemafence key promote " + keyId + "'.";
        }
    }

    @Command(name = "promote", description = "Finish a rotation: encrypt new objects with a key that every host has.")
    static final class PromoteKey extends KeyFileCommand {
        @Parameters(paramLabel = "KEY_ID", description = "The ID that 'key add' printed.")
        long promotedKeyId;

        @Override
        long changeKeyFile(Path keyFile) {
            Keysets.promoteKey(keyFile, promotedKeyId);
            return promotedKeyId;
        }

        @Override
        String describeChange(long keyId) {
            return "Key " + keyId + " now encrypts new objects. Copy the file to every node and manager.";
        }
    }
}
