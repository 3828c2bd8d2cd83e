package io.schemafence.plugin.loader;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Loads the classes of the plugin's jars itself, and all others from the class loader that holds Cassandra. */
final class PluginClassLoader extends ClassLoader {
    private final List<JarFile> jars;

    private PluginClassLoader(List<JarFile> jars) {
        super("schemafence-plugin", getSystemClassLoader());
        this.jars = jars;
    }

    /** Opens unlinked copies of the jars, so that an upgrade can overwrite the originals while the plugin runs. */
    static PluginClassLoader open(Path jarDirectory) throws IOException {
        List<JarFile> jars = new ArrayList<>();
        try (var originals = Files.newDirectoryStream(jarDirectory, "*.jar")) {
            for (Path original : originals) {
                Path copy = Files.createTempFile("schemafence-plugin", ".jar");
                try (OutputStream output = Files.newOutputStream(copy)) {
                    Files.copy(original, output);
                    jars.add(new JarFile(copy.toFile(), false));
                } finally {
                    Files.delete(copy);
                }
            }
        }
        return new PluginClassLoader(jars);
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        for (JarFile jar : jars) {
            JarEntry entry = jar.getJarEntry(name.replace('.', '/') + ".class");
            if (entry != null) {
                try (InputStream input = jar.getInputStream(entry)) {
                    byte[] bytes = input.readAllBytes();
                    return defineClass(name, bytes, 0, bytes.length, PluginClassLoader.class.getProtectionDomain());
                } catch (IOException e) {
                    throw new ClassNotFoundException(name, e);
                }
            }
        }
        return super.loadClass(name, resolve);
    }
}
