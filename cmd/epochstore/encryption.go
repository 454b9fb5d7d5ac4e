package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/topology"
)

const noEncryptionUsage = "store the log, the index and the control state in plaintext"

func newEncryptionCommand() *cobra.Command {
	command := newGroupCommand("encryption", "Encrypt the disks, and rotate their master keys")
	loadConfig := addConfigFlag(command)
	addSubcommand := func(use, description string, argumentCount int, run func(*cobra.Command, *config.File, []string) error) {
		command.AddCommand(&cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(argumentCount), RunE: func(command *cobra.Command, arguments []string) error {
			file, err := loadConfig()
			if err != nil {
				return err
			}
			return run(command, file, arguments)
		}})
	}
	addSubcommand("enable", "Create a master key for each site of a deployment that has none", 0, enableEncryption)
	addSubcommand("create SITE", "Create the missing key file of a site that leaves Vault or has lost its key", 1, createMasterKey)
	addSubcommand("rotate SITE", "Add a new master key to the key file of site a, b or witness", 1, rotateMasterKey)
	addSubcommand("retire SITE", "Remove the earlier keys from that file, if no node needs them", 1, retireMasterKeys)
	addSubcommand("decrypt NODE FILE", "Write the content of a file of a node's data directory to standard output", 2, decryptFile)
	return command
}

func enableEncryption(command *cobra.Command, file *config.File, _ []string) error {
	if err := file.CreateMasterKeys(); err != nil {
		return err
	}
	command.Printf("Wrote a master key for each site to %s, and updated %s and %s.\n"+
		"Back the keys up: without them the disks cannot be read. Copy the configuration and its site's key to each node,\n"+
		"and restart the nodes one at a time. \"epochstore status\" says when no plaintext is left.\n", file.GetCertificateDirectory(), file.Path, config.WitnessFileName)
	return nil
}

func findMasterKeyFile(file *config.File, siteName string) (topology.Site, masterkey.File, error) {
	site, err := topology.ParseSite(siteName)
	if err != nil {
		return 0, masterkey.File{}, err
	}
	keyFile, found := file.FindMasterKeyFile(site)
	switch {
	case len(file.MasterKeys) == 0:
		err = fmt.Errorf(`%s has no [[master_key]]; run "epochstore encryption enable"`, file.Path)
	case !found:
		err = fmt.Errorf("the master key of site %s is in Vault; change it there, and the nodes follow", site)
	}
	return site, keyFile, err
}

func createMasterKey(command *cobra.Command, file *config.File, arguments []string) error {
	site, keyFile, err := findMasterKeyFile(file, arguments[0])
	if err != nil {
		return err
	}
	if _, err := keyFile.FS.Stat(keyFile.Path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf(`%s exists and is unchanged; "epochstore encryption rotate %s" adds a key to it`, keyFile.Path, site))
	}
	if err := keyFile.Create(); err != nil {
		return err
	}
	command.Printf("Wrote a new master key to %s. Back it up. It decrypts no existing disk, so never copy it over a key file that a node of site %s still has.\n", keyFile.Path, site)
	return nil
}

func rotateMasterKey(command *cobra.Command, file *config.File, arguments []string) error {
	site, keyFile, err := findMasterKeyFile(file, arguments[0])
	if err != nil {
		return err
	}
	keyID, err := keyFile.Rotate()
	if err != nil {
		return err
	}
	command.Printf("Added master key %s to %s. Back the file up, and copy it to the nodes of site %s. They need no restart.\n"+
		"Then remove the earlier keys with \"epochstore encryption retire %[3]s\".\n", keyID, keyFile.Path, site)
	return nil
}

func retireMasterKeys(command *cobra.Command, file *config.File, arguments []string) error {
	site, keyFile, err := findMasterKeyFile(file, arguments[0])
	if err != nil {
		return err
	}
	keyID, err := keyFile.GetCurrentID()
	if err != nil {
		return err
	}
	client, err := admin.Dial(file)
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return err
	}
	if err := checkEarlierKeysAreUnused(status, file, site, keyFile, keyID); err != nil {
		return fmt.Errorf("%s is unchanged: %w", keyFile.Path, err)
	}
	if err := keyFile.RemoveEarlierKeys(); err != nil {
		return err
	}
	command.Printf("%s now has only master key %s. Copy it to the nodes.\nA backup of a data directory from before the rotation needs the earlier file.\n", keyFile.Path, keyID)
	return nil
}

// checkEarlierKeysAreUnused covers the nodes of every site that shares keyFile.
func checkEarlierKeysAreUnused(status *admin.Status, file *config.File, site topology.Site, keyFile masterkey.File, keyID string) (err error) {
	for _, member := range status.Nodes {
		if memberFile, _ := file.FindMasterKeyFile(member.ID.GetSite()); member.ID.GetSite() != site && memberFile != keyFile {
			continue
		}
		if !member.IsReachable {
			err = errors.Join(err, fmt.Errorf("node %s is unreachable, and may need an earlier key", member.ID))
		} else if member.Encryption.MasterKeyID != keyID {
			err = errors.Join(err, fmt.Errorf("the master key of node %s is %s, expected %s", member.ID, cmp.Or(member.Encryption.MasterKeyID, "none"), keyID))
		}
	}
	return err
}

func decryptFile(command *cobra.Command, file *config.File, arguments []string) error {
	id, err := topology.ParseNodeID(arguments[0])
	if err != nil {
		return err
	}
	files, err := node.OpenDataFiles(node.Options{Config: file, ID: id})
	if err != nil {
		return err
	}
	input, err := files.Open(arguments[1])
	if err != nil {
		return err
	}
	_, err = io.Copy(command.OutOrStdout(), input)
	return errors.Join(err, input.Close())
}

// formatEncryption returns a line that names the reachable nodes which have work left.
func formatEncryption(status *admin.Status) string {
	nodesByState := map[encryption.State][]string{}
	for _, member := range status.Nodes {
		if member.IsReachable {
			nodesByState[member.Encryption.State] = append(nodesByState[member.Encryption.State], member.ID.String())
		}
	}
	summary := "incomplete, plaintext may be left"
	switch isOff := len(nodesByState[encryption.StateOff]) > 0; {
	case status.IsEncrypted && len(nodesByState[encryption.StateConverting])+len(nodesByState[encryption.StateWaiting]) == 0:
		summary = "on, no plaintext is left"
	case isOff && len(nodesByState) == 1:
		return "Encryption at rest: off\n"
	}
	for _, state := range []encryption.State{encryption.StateOff, encryption.StateWaiting, encryption.StateConverting, encryption.StateRotating} {
		if names := nodesByState[state]; len(names) > 0 {
			summary += fmt.Sprintf("; %s: %s", cmp.Or(state, "no master key"), strings.Join(names, " "))
		}
	}
	return "Encryption at rest: " + summary + "\n"
}
