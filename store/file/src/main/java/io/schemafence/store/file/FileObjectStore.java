package io.schemafence.store.file;

import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.UnknownOutcomeException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A store in a directory of a POSIX file system, NFS included.
 *
 * <p>A write syncs a temporary file, links it to its key, syncs the directory, and only then deletes the temporary
 * file. A reader that sees a temporary file syncs the directory itself, so nothing that was ever read or listed can
 * disappear in a power loss.
 */
public final class FileObjectStore implements ObjectStore {
    private static final String TEMPORARY_PREFIX = ".upload-";
    private static final FileAttribute<?> FILE_MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw----"));

    private final Path root;
    private final DurableDirectories directories;

    /** Creates a store whose {@code root} directory is created by the first write. */
    public FileObjectStore(Path root) {
        this.root = root.toAbsolutePath().normalize();
        this.directories = new DurableDirectories(this.root);
    }

    @Override
    public void put(String key, ObjectContent content) {
        writeObject(key, content, true);
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        // NFS can answer a retransmitted link request with EEXIST, so the content decides.
        return writeObject(key, ObjectContent.of(content), false) || Arrays.equals(get(key), content);
    }

    @Override
    public Optional<byte[]> find(String key) {
        Path file = resolveKey(key);
        try {
            byte[] content = Files.readAllBytes(file);
            if ((Integer) Files.getAttribute(file, "unix:nlink") > 1) {
                DurableDirectories.syncDirectory(getParent(file));
            }
            return Optional.of(content);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new StoreException("Cannot read " + file, e);
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        try {
            return length == 0
                    ? InputStream.nullInputStream()
                    : FileTransfers.openRange(resolveKey(key), offset, length);
        } catch (NoSuchFileException e) {
            throw new ObjectNotFoundException(key);
        } catch (IOException e) {
            throw new StoreException("Cannot read " + resolveKey(key), e);
        }
    }

    @Override
    public OptionalLong findSize(String key) {
        return findAttributes(resolveKey(key)).stream()
                .mapToLong(BasicFileAttributes::size)
                .findAny();
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return listKeys(prefix)
                .flatMap(key -> findAttributes(root.resolve(key))
                        .map(attributes -> attributes.isDirectory()
                                ? list(key + "/")
                                : Stream.of(new StoredObject(
                                        key,
                                        attributes.size(),
                                        attributes.lastModifiedTime().toInstant())))
                        .orElseGet(Stream::empty));
    }

    @Override
    public List<String> listDirectories(String prefix) {
        return listKeys(prefix)
                .filter(key -> Files.isDirectory(root.resolve(key)))
                .map(key -> key.substring(prefix.length()))
                .toList();
    }

    @Override
    public void delete(Collection<String> keys) {
        keys.forEach(key -> deletePath(resolveKey(key)));
    }

    /** Also removes the directories that are then empty. */
    @Override
    public void abortIncompleteUploads(String prefix) {
        Path directory = resolvePrefix(prefix);
        listDirectories(prefix).forEach(name -> abortIncompleteUploads(prefix + name + "/"));
        listNames(directory).stream()
                .filter(FileObjectStore::isTemporary)
                .forEach(name -> deletePath(directory.resolve(name)));
        if (!prefix.isEmpty() && Files.isDirectory(directory)) {
            deletePath(directory);
        }
    }

    @Override
    public void close() {
        // No file stays open between calls.
    }

    private boolean writeObject(String key, ObjectContent content, boolean replaceExisting) {
        Path file = resolveKey(key);
        Path temporaryFile = file.resolveSibling(TEMPORARY_PREFIX + ObjectKeys.createToken());
        try (Closeable deletion = () -> Files.deleteIfExists(temporaryFile)) {
            directories.createDirectory(getParent(file));
            try (FileChannel channel = FileChannel.open(
                    temporaryFile, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), FILE_MODE)) {
                FileTransfers.writeContent(content, channel);
                channel.force(false);
            }
            return publishFile(key, temporaryFile, replaceExisting);
        } catch (IOException e) {
            throw new StoreException("Cannot write " + file, e);
        }
    }

    private boolean publishFile(String key, Path temporaryFile, boolean replaceExisting) {
        Path file = resolveKey(key);
        try {
            boolean isCreated = createLink(file, temporaryFile);
            if (!isCreated && replaceExisting) {
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            }
            DurableDirectories.syncDirectory(getParent(file));
            Files.deleteIfExists(temporaryFile);
            return isCreated;
        } catch (IOException e) {
            throw new UnknownOutcomeException(key, e);
        }
    }

    private static boolean createLink(Path link, Path existing) throws IOException {
        try {
            Files.createLink(link, existing);
            return true;
        } catch (FileAlreadyExistsException e) {
            return false;
        }
    }

    /** Skips temporary files and foreign ones, such as {@code lost+found}. */
    private Stream<String> listKeys(String prefix) {
        return listNames(resolvePrefix(prefix)).stream().map(prefix::concat).filter(ObjectKeys::isValidKey);
    }

    private static List<String> listNames(Path directory) {
        try (Stream<Path> paths = Files.list(directory)) {
            List<String> names =
                    paths.map(path -> path.getFileName().toString()).sorted().toList();
            if (names.stream().anyMatch(FileObjectStore::isTemporary)) {
                DurableDirectories.syncDirectory(directory);
            }
            return names;
        } catch (NoSuchFileException | NotDirectoryException e) {
            return List.of();
        } catch (IOException | UncheckedIOException e) {
            throw new StoreException("Cannot list " + directory, e);
        }
    }

    private static Optional<BasicFileAttributes> findAttributes(Path path) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new StoreException("Cannot read the attributes of " + path, e);
        }
    }

    /** Deletes a file or an empty directory, and returns whether it did. */
    private static boolean deletePath(Path path) {
        try {
            return Files.deleteIfExists(path);
        } catch (DirectoryNotEmptyException e) {
            return false;
        } catch (IOException e) {
            throw new StoreException("Cannot delete " + path, e);
        }
    }

    private static boolean isTemporary(String name) {
        return name.startsWith(TEMPORARY_PREFIX);
    }

    private static Path getParent(Path file) {
        return Objects.requireNonNull(file.getParent());
    }

    private Path resolveKey(String key) {
        return root.resolve(ObjectKeys.checkKey(key));
    }

    private Path resolvePrefix(String prefix) {
        return root.resolve(ObjectKeys.checkPrefix(prefix));
    }
}
