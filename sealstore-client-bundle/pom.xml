<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sealstore-client-bundle</artifactId>
  <description>
    The client with private copies of its libraries, which scripts/package publishes as sealstore-client.
  </description>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-client</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>shade</goal>
            </goals>
          </execution>
        </executions>
        <configuration>
          <outputFile>${project.build.directory}/sealstore-client.jar</outputFile>
          <!-- The dependencies of src/published/pom.xml. -->
          <artifactSet>
            <excludes>
              <exclude>org.slf4j:slf4j-api</exclude>
              <exclude>org.jspecify:jspecify</exclude>
            </excludes>
          </artifactSet>
          <filters>
            <!-- Service files and Netty's version list would be visible to the application's libraries. -->
            <filter>
              <artifact>*:*</artifact>
              <includes>
                <include>**/*.class</include>
                <include>META-INF/native/*</include>
                <include>META-INF/license/*</include>
                <include>META-INF/*LICENSE*</include>
                <include>META-INF/NOTICE*</include>
              </includes>
              <excludes>
                <exclude>module-info.class</exclude>
                <exclude>META-INF/versions/**</exclude>
              </excludes>
            </filter>
          </filters>
          <transformers>
            <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
              <resource>META-INF/NOTICE</resource>
            </transformer>
          </transformers>
          <relocations>
            <relocation>
              <pattern>io.netty.</pattern>
              <shadedPattern>io.sealstore.shaded.io.netty.</shadedPattern>
            </relocation>
            <!-- NativeLibraryLoader derives this prefix from its own package. -->
            <relocation>
              <rawString>true</rawString>
              <pattern>^META-INF/native/(lib)?netty</pattern>
              <shadedPattern>META-INF/native/$1io_sealstore_shaded_netty</shadedPattern>
            </relocation>
            <relocation>
              <pattern>tools.jackson.</pattern>
              <shadedPattern>io.sealstore.shaded.tools.jackson.</shadedPattern>
            </relocation>
            <relocation>
              <pattern>com.fasterxml.</pattern>
              <shadedPattern>io.sealstore.shaded.com.fasterxml.</shadedPattern>
            </relocation>
            <relocation>
              <pattern>com.dynatrace.</pattern>
              <shadedPattern>io.sealstore.shaded.com.dynatrace.</shadedPattern>
            </relocation>
            <!-- A module exports whole packages, and only Priority of this one is for applications. -->
            <relocation>
              <pattern>io.sealstore.protocol.transaction.</pattern>
              <shadedPattern>io.sealstore.shaded.transaction.</shadedPattern>
              <excludes>
                <exclude>io.sealstore.protocol.transaction.Priority</exclude>
                <exclude>io.sealstore.protocol.transaction.package-info</exclude>
              </excludes>
            </relocation>
          </relocations>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
