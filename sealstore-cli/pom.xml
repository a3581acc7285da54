<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-cli</artifactId>
  <description>The sealstore command.</description>

  <properties>
    <library.directory>${project.build.directory}/lib</library.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-tools</artifactId>
    </dependency>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>compile</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>${project.artifactId}</finalName>
    <plugins>
      <!-- Unlinks the previous jars, so a running node keeps reading the files that it has open. -->
      <plugin>
        <artifactId>maven-clean-plugin</artifactId>
        <executions>
          <execution>
            <id>delete-runtime-jars</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>clean</goal>
            </goals>
            <configuration>
              <excludeDefaultDirectories>true</excludeDefaultDirectories>
              <filesets>
                <fileset>
                  <directory>${library.directory}</directory>
                </fileset>
              </filesets>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>copy-runtime-jars</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${library.directory}</outputDirectory>
            </configuration>
          </execution>
          <!-- Otherwise each start extracts them to the temporary directory, which may be noexec. -->
          <execution>
            <id>unpack-native-libraries</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>unpack-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <includeArtifactIds>zstd-jni,netty-transport-native-epoll,netty-tcnative-boringssl-static</includeArtifactIds>
              <includes>linux/amd64/*.so,linux/aarch64/*.so,META-INF/native/*.so</includes>
              <outputDirectory>${library.directory}/native</outputDirectory>
              <markersDirectory>${library.directory}/native/markers</markersDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- Written last: bin/sealstore treats this jar as the marker of a complete build. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${library.directory}</outputDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
